# Several editors in one workspace

| To keep editors from overwriting each other | Trouble | |
| --- | --- | --- |
| Demand an ETag for every write | Breaks scripts and imports that touch nobody's work | Not built |
| Trust a session token that is newer than the colleague's write | It does not show that the feature was read | Not built |
| Record who last changed each field, and ask for proof only there | A name and a comparison of fields for each write; not timed | Chosen |

The same record credits each feature when it lands. At first a writer was dropped once all their fields had been replaced. The checker objected in 3 of 150 seeds, so they now stay.
Each feature's stamp has a copy of the message, which is why that may take only 500 bytes.
