# Proofs that are cheap to answer, and evidence that fits the log

## The prover does not answer itself

In the starting design every operator answers a proof, the prover too. With two dead that is five answers to
compute where four would do. The spike let the prover state the two blinded ends A and B, and we kept that: they
stand for the point (A, B, AB) at zero, and a claim is upheld when five points, that one among them, agree.

- A false prover has at most one accomplice, so three of the four answers are honest. They fix the polynomial, and
  its constant has C = AB only if the proof is right.
- A true prover has four honest verifiers.
- It reveals nothing new: everyone learnt A and B from the answers anyway.

Each further prover costs about 0.27 ns a triple to answer, out of 3.1 for the whole path. Claims are answered
together, over one pass of AES: four cost 1.3 ns, against 4 × 0.53 one by one.

It also gave all evidence one form: five signed points on a polynomial, and a signed point off it. That names a false
prover and a false verifier by the same check. This argument is ours, and has had no independent review.

## Evidence against a vector

A wrong vector is shown by six signed vectors, up to 200 KB each, and the log should carry only small things.

| option | what every sender pays | evidence |
| --- | --- | --- |
| sign the plain hash, show everything | one hash | over 1 MB |
| sign a Merkle root over small chunks | many short hashes, which cannot use BLAKE3's wide kernels | small |
| sign the plain hash, show a path through BLAKE3's own tree | one hash, 0.03 ns an AND | under 16 KB |

Only the last was built. BLAKE3 is already a tree over chunks of 1 KiB, so only an accuser pays for a path.

Signatures on vectors and answers are verified only after a lie is seen, since links are authenticated. So a liar
that signs falsely is never named. It gains nothing by that but to be tried last, and we look for evidence against it
ever more rarely. Vectors that arrive too late to be used are still checked for the next eight openings.

Evidence shows 1 or 2 KiB of six vectors to anyone who reads the log. Those were sent to every operator, so the
cheater that it names could have published them itself.

## Being named lowers no threshold

With two operators named, the other five's products would need no proof. We do not use that. The fault model is two
*at a time*, and an operator that is named and then repaired would leave us trusting five of whom two may cheat.
A named operator's vectors are tried last, and its claims are answered only when somebody is stuck.

## The tests can fail

We planted 14 faults, one at a time.

| fault | caught by |
| --- | --- |
| the products left out of the challenges' hash | `errors_chosen_after_the_challenges_do_not_pass`, which solves for an error |
| no blinding of the ends | `the_ends_are_blinded` |
| one-bit masks; masks shared by provers | `one_seed_gives_masks_that_are_whole_and_differ_by_prover` |
| a one-bit coefficient in the sharing of zero | `one_seed_hides_all_of_the_products_but_their_constant` |
| answers not tied to their claim | `answers_to_two_claims_of_one_prover_do_not_mix` |
| a claim answered without its signature | `an_altered_or_resized_proof_is_not_answered` |
| four vectors open a value | `every_five_is_tried_and_no_two_liars_change_a_value`, and three more |
| six products pass for seven | `two_liars_can_fake_six_products_but_not_seven` |
| no proof from an operator that has finished | `products_shown_to_two_honest_operators_only_stop_nobody` |
| a failed proof's products are used | `wrong_triples_are_named` |
| vectors are not sent again | `laggards_take_over_from_two_who_fall_silent`, and five more |
| earlier plain products take a claim's place | nothing, and rightly: the claim then fails its hash and is refused |
| later plain products take a claim's place | `products_sent_after_a_true_claim_do_not_take_its_place` |

The survivor showed that the dangerous order, the last row, had no test. That test was written then.
