//! A `party` in a bid is the one type of which not every string of bits is a value.
//!
//! A dishonest client can send a role that the program does not have, or a second member of a role
//! that has one. No honest bid holds such a word, and a rule is not written for it. It counts as
//! the zero party, which the client could have named anyway.

use crate::column::Column;
use bulkhead_circuit::{Circuit, Wire};
use bulkhead_language::{
    interface::{Interface, SenderRole},
    scalar::Scalar,
};
use bulkhead_primitives::Party;

/// The low bits of a party's word. Its number is above them.
const ROLE: Scalar = Scalar::Unsigned(8);

/// The same column, with zero for each word that is no party of this program.
pub fn real_only(interface: &Interface, circuit: &mut Circuit, column: Column) -> Column {
    if let Ok(words) = column.words() {
        let real = |&word: &u64| {
            let party = Party::from_word(word);
            if interface.is_sender(SenderRole::Role(party.role), party, &[]) {
                word
            } else {
                0
            }
        };
        return Column::plaintext(Scalar::Party, words.iter().map(real).collect());
    }

    let wires = column.wires(circuit);
    let (role, number) = wires.split_at(ROLE.bits() as usize);
    let is_first = !&circuit.any(number);
    let mut is_real = Wire::ZERO;
    for (index, declared) in (0..).zip(&interface.roles) {
        let wanted = Column::uniform(ROLE, column.lanes, index).wires(circuit);
        let mut is_member = circuit.equal(role, &wanted);
        if !declared.family {
            is_member = circuit.and(&is_member, &is_first);
        }
        // At most one role matches, so XOR serves for OR, and costs no gate.
        is_real = circuit.xor(&is_real, &is_member);
    }
    Column::from_wires(Scalar::Party, column.lanes, circuit.keep(&is_real, &wires))
}
