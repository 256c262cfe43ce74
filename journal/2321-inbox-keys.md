# Seeds for an operator that is away

A seed has five holders. If two are away at its ceremony, three lost disks destroy it ([1636](bugs/1636-a-survivor-had-missed-the-last-seeds.md)). So renewals waited ten minutes for all seven ([1460](bugs/1460-one-operator-delays-a-renewal.md)), and results were withheld meanwhile.

A ceremony of five now seals the others' seeds, and the ledger keeps the parcels: [K7 to K9](../docs/protocol/computing.md#making-seeds). We had refused that, since a later theft of the identity key would open erased seeds.
So a parcel also takes an *inbox key*, which its owner replaces and erases once it has used it.

| choice | why |
| --- | --- |
| Sealed to the identity key too | A thief who has the inbox key would otherwise read on after a rotation. This way a rotation needs no new field |
| The coins come from the seed | All holders make the same ciphertext, so an honest one checks it by comparing. It needs no proof |
| Eight keys in an epoch | Each new key voids the ceremonies that leave its owner out |
| Two seconds for all seven | It saves 21 ceremonies in the usual case, and nothing rests on it |

**Cost.** An `Epoch` entry of five has ten signatures and 30 sealed seeds. Each operator logs one entry at its first start, and one after each absence.

**Tests.** The model `inboxes.rs`, `seeds` in the control node's simulation, and `a_survivor_that_has_missed_a_ceremony_finds_its_seeds_in_the_ledger`.
