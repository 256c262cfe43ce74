/// Counts the ticks that something has been waited for.
#[derive(Default)]
pub struct Overdue(u32);

impl Overdue {
    /// Whether to ask again now: after 2, 4 and 8 ticks, and then after every 8.
    pub fn tick(&mut self) -> bool {
        self.0 = self.0.wrapping_add(1);
        matches!(self.0, 2 | 4) || self.0.is_multiple_of(8)
    }
}
