# Through a proxy, import and export kept dialling nodes that a firewall hides

- **Found by** an independent tester (a model), in clients.
- **Showed as** an export of 100,000 points from 24 nodes that took 218 s in place of 0.4, and an import that had not ended after 480 s.
- **Cause.** Each learnt address cost two seconds, and was tried again after 30. With many nodes one was always due.
- **Fix.** Once as many addresses have only been silent as have answered, the client keeps to those that answer for 30 s at a time, unless they fail too.
- **Test.** `Routes.NodesThatAFirewallHidesAreNotDialledInTurn`, which fails without the fix.
- **Cost.** Two seconds in 32 still go to a hidden address. A client whose first learnt node is dead sends its next 30 s of requests through one node.
