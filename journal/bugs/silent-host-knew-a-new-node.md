# A wide search could overlook a node that only a silent host knew

**Found by** the developers, by argument. It was never seen.

**How it could show.** A fresh time is taken from all hosts but a silent minority. If the silent node led the catalogue, had just admitted a node and moved a replica there, those two were a majority that nobody asked.

**Fix.** If any host is silent, the catalogue must confirm the list of hosts. Otherwise the search asks the shards.

**Test.** `Unheard.AWideSearchConfirmsWhoTheHostsAreWhileOneIsSilent` shows only that it asks. The loss needs cuts between single threads, which the simulator does not make.

**Cost.** While a node is down, one round trip to the catalogue for each shared round of wide searches without a token.
