use super::{Number, sign};
use crate::{Circuit, Wire};

impl Circuit {
    /// A shift by the whole width or more leaves zero.
    pub fn shift_left(&mut self, x: &[Wire], amount: &[Wire]) -> Number {
        let reversed: Number = x.iter().rev().cloned().collect();
        self.shift_right(&reversed, amount, false).into_iter().rev().collect()
    }

    /// A shift by the whole width or more leaves only the sign. The amount is unsigned.
    pub fn shift_right(&mut self, x: &[Wire], amount: &[Wire], signed: bool) -> Number {
        let useful = amount.len().min(x.len().next_power_of_two().ilog2() as usize);
        let too_far = self.any(&amount[useful..]);
        let steps = amount[..useful].iter().chain([&too_far]).enumerate();
        let filler = sign(x, signed);
        steps.fold(x.to_vec(), |x, (power, bit)| {
            let distance = if power < useful { 1 << power } else { x.len() };
            let shifted: Number =
                (0..x.len()).map(|place| x.get(place + distance).unwrap_or(&filler).clone()).collect();
            self.select(bit, &shifted, &x)
        })
    }
}
