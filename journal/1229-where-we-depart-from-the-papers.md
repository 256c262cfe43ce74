# Where we depart from the papers

[The protocol](../docs/protocol.md#sources) names its sources. This entry says what we changed in each, and why.

## Simplex

The protocol is that of Chan and Pass, *Simplex Consensus: A Simple and Fast Consensus Protocol* (TCC 2023).
[Commonware's version](https://docs.rs/commonware-consensus/2026.10.0/commonware_consensus/simplex/) lists its own departures, among them
explicit nullify votes, a timeout for the leader, retransmission, and a step of certification before the vote to finalize. Ours come on top
of those:

| we | why | what it puts at risk |
| --- | --- | --- |
| Rotate leaders in a fixed order, where the paper picks them by a hash | At most t views in a row have a corrupt leader | The adversary knows who leads at the close |
| Run the engine on a clock of our own. It ticks only while there is work, or when the leader looks dead | An idle log makes no blocks, and waits at a leader that is up | Liveness only |
| Derive timeouts from measured round trips. They double after t failed views in a row, and while only t leaders' blocks become final | No bound on delay has to be configured | Liveness only |
| Use certification to sync the block (L4) | A power cut at all operators leaves no final hash without its block | |
| Sync only before what may carry a new vote of ours (L5), where the engine would sync before certificates too | Three syncs for a block, in place of five | Safety [rests on the order of steps](../docs/threat-model.md#the-logs-safety-rests-on-the-order-of-steps-inside-simplex) in the pinned version |
| Start a new instance at each restart of a control node, and count views on across instances | Simplex assumes that an honest node never forgets a vote | The witness, and wary voting |
| Order any bytes, and let the ledger reject them | Voting needs no ledger | A corrupt leader can fill its blocks with rubbish |

## What we took

| source | what we take | where we depart |
| --- | --- | --- |
| Shamir, *How to Share a Secret* (1979) | the sharing | The field is GF(8), the smallest of characteristic 2 with seven points besides 0. Secrets are bits, and three are packed for sending |
| Cramer, Damgård and Ishai, *Share Conversion, Pseudorandom Secret-Sharing and Applications to Secure Computation* (TCC 2005) | PRSS, pseudorandom sharings of zero, and sharing an input by publishing it under a PRSS mask | PRF outputs are single bits. The owner of an input is outside the committee, and is given derived keys. The number of seeds grows exponentially with t, which is why n is 4 or 7 |
| Beaver, *Efficient Multiparty Protocols Using Circuit Randomization* (CRYPTO 1991) | multiplication by prepared triples | Only a public correction is stored. The shares are derived again when they are used |
| Ohata and Nuida, *Communication-Efficient (Client-Aided) Secure Two-Party Protocols and Its Application* (FC 2020); Patra, Schneider, Suresh and Yalame, *ABY2.0* (USENIX Security 2021) | gates with several inputs in one round | Both are for two semi-honest parties. We use Shamir shares, and prepare long products as chains of checked products of two factors |
| Boneh, Boyle, Corrigan-Gibbs, Gilboa and Ishai, *Zero-Knowledge Proofs on Secret-Shared Data via Fully Linear PCPs* (CRYPTO 2019) | proofs of degree-2 relations on shared data, of logarithmic size by recursion, with Fiat–Shamir challenges | The first step folds eight bits at once. The verifiers' shares come from PRSS, and the verdict is a robust opening that waits for only four of them |
| Boyle, Gilboa, Ishai and Nof, *Practical Fully Secure Three-Party Computation via Sublinear Distributed Zero-Knowledge Proofs* (CCS 2019) | each party proves that its own multiplication messages are right | That protocol is for three parties, and is synchronous. We prove only preprocessing, only when P2 fails, and go on with any five provers |
| Michael, Ports, Sharma and Szekeres, *Recovering Shared Objects Without Stable Storage* (DISC 2017) | crash vectors: replies carry the incarnations that their sender knows, and a quorum drops those that are superseded (R3, R5) | That paper has crash faults only. Here an incarnation is signed by its owner, and ordered by the log |
| Acay, Recto, Gancher, Myers and Shi, *Viaduct* (PLDI 2021) | compiling a labelled program by choosing a mechanism whose authority covers each label | Our MPC is a threshold committee with malicious security, whose inputs come from an open set of outsiders |
| Cecchetti, Myers and Arden, *Nonmalleable Information Flow Control* (CCS 2017) | robust declassification and transparent endorsement | See [labels](../docs/labels.md#lowering-a-label) |
| RFC 9180; Bellare, Boldyreva and Staddon, *Randomness Re-use in Multi-recipient Encryption Schemes* (PKC 2003) | HPKE's exported secrets, for output keys | The coins come from a seed, so that five operators get the same secret. One encapsulated key serves all recipients |

## What it resembles

- Opening ab + r from a sharing of degree 2t is the multiplication of Damgård and Nielsen (CRYPTO 2007). They open through one party, to
  save bytes. We send to all, to save a hop and to wait for no single operator.
- M2 is the online error correction of asynchronous MPC (Ben-Or, Canetti and Goldreich, STOC 1993). With seven operators, trying every five
  takes the place of a decoder.
- The five seals play the part of that literature's agreement on a common subset, which may leave out t honest parties' inputs. Here the
  subset is of books, and a saved bid is in too many books to be left out.
- A certified seal is a certificate of availability, as in Narwhal (Danezis, Kokoris-Kogias, Sonnino and Spiegelman, EuroSys 2022). There is
  no DAG: each operator has one book for a shard.

We cite no source for folded openings, for the stock, or for moving the close. They have had the least scrutiny.
