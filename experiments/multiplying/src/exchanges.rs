//! The exchanges that the designs are built from. They check all that the product checks, and panic where it
//! would recover.

use crate::{
    Opening, Operator,
    field::Small,
    kernel::{slab_dot, vectorised},
    lines::Slab,
    network::{Letters, Topic, frame},
    opening,
    proof::{Answer, Claim},
    triples::Block,
};
use bulkhead_primitives::{Committee::Seven, Digest, OperatorId, Signed, codec};
use bytemuck::cast_slice;
use std::ops::Add;

fn points<'a>(own: (OperatorId, &'a [u8]), letters: &'a Letters, skip: usize) -> Vec<(OperatorId, &'a [u8])> {
    [own].into_iter().chain(letters.iter().map(|(from, bytes)| (*from, &bytes[skip..]))).collect()
}

/// The value at `at` of the polynomial through these vectors.
fn evaluate(base: &[(Small, &[Slab])], at: Small) -> Vec<Slab> {
    let vectors: Vec<_> = base.iter().map(|(_, vector)| *vector).collect();
    combine(&vectors, at.weights(base.iter().map(|(point, _)| *point)))
}

fn combine(vectors: &[&[Slab]], weights: impl IntoIterator<Item = Small>) -> Vec<Slab> {
    let weights: Vec<_> = weights.into_iter().map(Slab::splat).collect();
    let mut values = Vec::with_capacity(vectors[0].len());
    vectorised(
        #[inline(always)]
        || {
            for group in 0..vectors[0].len() {
                values.push(slab_dot(vectors.iter().map(|vector| &vector[group]).zip(&weights)));
            }
        },
    );
    values
}

fn as_base<'a>(points: &[(OperatorId, &'a [u8])]) -> Vec<(Small, &'a [Slab])> {
    points.iter().take(3).map(|&(from, bytes)| (Small::point(from), cast_slice(bytes))).collect()
}

impl Operator {
    fn me(&self) -> OperatorId {
        self.seeds.operator()
    }

    /// Opens a block's products: by the all-seven check if all are alive, and otherwise by proofs.
    pub async fn corrections(&self, round: u64, block: &Block) -> Vec<Slab> {
        let topic = |kind| (round, block.name.stream, kind, block.name.index);
        if self.alive == 7 {
            let products = block.products_and(|_| {});
            self.network.mesh.broadcast(frame(topic(0), &[&products]));
            let letters = self.network.gather(topic(0), 6).await;
            return opening::interpolate(Seven, 4, 7, &points((self.me(), &products), &letters, 0))
                .unwrap()
                .slabs()
                .to_vec();
        }
        let (products, claim) = block.prove();
        let claim = codec::encode(&Signed::new(claim, &self.roster, self.me(), &self.key));
        self.network.mesh.broadcast(frame(topic(0), &[&claim, &products]));
        let letters = self.network.gather(topic(0), 4).await;
        let points = points((self.me(), &products), &letters, claim.len());
        let claims: Vec<Signed<Claim>> =
            letters.iter().map(|(_, bytes)| codec::decode(&bytes[..claim.len()]).unwrap()).collect();
        let checked = claims
            .iter()
            .zip(&points[1..])
            .map(|(claim, point)| block.check(&self.roster, claim, point.1).unwrap());
        let answers = block.answer(&checked.collect::<Vec<_>>()).into_iter();
        let mut answers: Vec<Signed<Answer>> =
            answers.map(|answer| Signed::new(answer, &self.roster, self.me(), &self.key)).collect();
        self.network.mesh.broadcast(frame(topic(1), &[&codec::encode(&answers)]));
        for (_, bytes) in self.network.gather(topic(1), 4).await {
            answers.extend(codec::decode::<Vec<_>>(&bytes).unwrap());
        }
        let answers = || answers.iter().map(|answer| (answer.signer, &answer.statement));
        assert!(claims.iter().all(|claim| claim.statement.is_upheld(Seven, answers())));
        opening::interpolate(Seven, 4, 5, &points).unwrap().slabs().to_vec()
    }

    pub async fn open(&self, how: Opening, topic: Topic, shares: &[Slab]) -> Vec<Slab> {
        match how {
            Opening::AllToAll => self.all_to_all(topic, shares).await.0,
            Opening::Relay => self.relay(topic, shares).await,
            Opening::Digests => self.digests(topic, shares).await,
            Opening::Folded => self.folded(topic, shares).await,
        }
    }

    fn sign(&self, shares: &[Slab]) -> [u8; 64] {
        self.key.sign(&Digest::of_bytes(cast_slice(shares))).0
    }

    async fn all_to_all(&self, topic: Topic, shares: &[Slab]) -> (Vec<Slab>, Letters) {
        self.network.mesh.broadcast(frame(topic, &[&self.sign(shares), cast_slice(shares)]));
        self.take_opening(topic, shares).await
    }

    async fn take_opening(&self, topic: Topic, own: &[Slab]) -> (Vec<Slab>, Letters) {
        let letters = self.network.gather(topic, 4).await;
        (
            opening::open(Seven, &points((self.me(), cast_slice(own)), &letters, 64))
                .unwrap()
                .slabs()
                .to_vec(),
            letters,
        )
    }

    /// Damgård and Nielsen's batched opening, the relay that needs no trust: three thirds of the vector fix a
    /// polynomial, each operator opens its value at its own point, and then tells everyone.
    async fn relay(&self, topic: Topic, shares: &[Slab]) -> Vec<Slab> {
        let mut padded = shares.to_vec();
        padded.resize(shares.len().next_multiple_of(3), Slab::ZERO);
        let thirds: Vec<_> = (0..3).map(Small).zip(padded.chunks(padded.len() / 3)).collect();
        for peer in Seven.peers(self.me()).filter(|peer| peer.index() < self.alive) {
            let theirs = evaluate(&thirds, Small::point(peer));
            self.network.mesh.send(peer, frame(topic, &[&self.sign(&theirs), cast_slice(&theirs)]));
        }
        let (value, _) = self.take_opening(topic, &evaluate(&thirds, Small::point(self.me()))).await;
        let (mut opened, letters) = self.all_to_all((topic.0, topic.1, topic.2 + 1, topic.3), &value).await;
        let base = as_base(&points((self.me(), cast_slice(&value)), &letters, 64));
        (1..3).for_each(|third| opened.extend(evaluate(&base, Small(third))));
        opened.truncate(shares.len());
        opened
    }

    /// Two peers get the vector and the others its hash, which they compare with the vector that they predict.
    async fn digests(&self, topic: Topic, shares: &[Slab]) -> Vec<Slab> {
        let hash = Digest::of_bytes(cast_slice(shares));
        let signature = self.key.sign(&hash).0;
        let frames = [frame(topic, &[&signature, cast_slice(shares)]), frame(topic, &[&signature, &hash.0])];
        for step in 1..self.alive {
            let peer = OperatorId(((self.me().index() + step) % self.alive) as u8);
            self.network.mesh.send(peer, frames[usize::from(step > 2)].clone());
        }
        let is_whole = |(_, bytes): &(_, bytes::Bytes)| bytes.len() > 64 + 32;
        let letters = self
            .network
            .gather_until(topic, 4, |letters| letters.iter().filter(|letter| is_whole(letter)).count() == 2);
        let (whole, hashes): (Letters, Letters) = letters.await.into_iter().partition(is_whole);
        let base = as_base(&points((self.me(), cast_slice(shares)), &whole, 64));
        for (from, bytes) in &hashes[..2] {
            assert_eq!(Digest::of_bytes(cast_slice(&evaluate(&base, Small::point(*from)))).0, bytes[64..]);
        }
        evaluate(&base, Small::ZERO)
    }

    /// For halves u and v, operator x sends everyone w = u + x² v and the hash of v. Any five w fix a polynomial of
    /// degree 4, whose top two coefficients are those of v. With the receiver's own v they predict the others'.
    async fn folded(&self, topic: Topic, shares: &[Slab]) -> Vec<Slab> {
        let ((u, v), me) = (shares.split_at(shares.len() / 2), Small::point(self.me()));
        let (w, hash) = (combine(&[u, v], [Small::ONE, me * me]), Digest::of_bytes(cast_slice(v)));
        self.network.mesh.broadcast(frame(topic, &[&self.sign(&w), &hash.0, cast_slice(&w)]));
        let mut letters = self.network.gather(topic, 4).await;
        letters.truncate(4);
        let (places, vectors): (Vec<_>, Vec<&[Slab]>) = points((self.me(), cast_slice(&w)), &letters, 96)
            .into_iter()
            .map(|(from, bytes)| (Small::point(from), cast_slice::<_, Slab>(bytes)))
            .unzip();
        let others = |one: Small| places.iter().copied().filter(move |&other| other != one);
        let leading = |one: Small| {
            let product = others(one).fold(Small::ONE, |product, other| product * (one + other));
            (0..6).fold(Small::ONE, |inverse, _| inverse * product)
        };
        let square = combine(&vectors, places.iter().map(|&one| leading(one)));
        let linear = combine(
            &vectors,
            places.iter().map(|&one| leading(one) * others(one).fold(Small::ZERO, Small::add)),
        );
        let v_at = |x: Small| combine(&[v, &linear, &square], [Small::ONE, x + me, x * x + me * me]);
        for (from, bytes) in &letters {
            assert_eq!(Digest::of_bytes(cast_slice(&v_at(Small::point(*from)))).0, bytes[64..96]);
        }
        let mut opened = combine(&vectors, Small::ZERO.weights(places.iter().copied()));
        opened.extend(v_at(Small::ZERO));
        opened
    }
}
