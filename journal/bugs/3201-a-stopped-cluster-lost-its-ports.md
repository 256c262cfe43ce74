# 3201. A stopped cluster lost its ports to another

**Seen.** Two tests of the page failed in one run of CI with "Address already in use". One had stopped its demo to start it again, and the other had been given the same ports meanwhile.

**Cause.** A trial cluster's ports began at a random number, and its locks on them end with its process. Fourteen ports among 22,000 meet another cluster's once in 800 starts, and CI starts hundreds while dozens are down.

**Mend.** One user's clusters take the ports in turn, by a tally in the temporary folder, so a port comes round again after some 900 clusters. The range now ends below the fixed ports of the stored clusters that tests open.
