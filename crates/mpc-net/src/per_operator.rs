use bulkhead_primitives::{Committee, OperatorId};
use std::ops::{Index, IndexMut};

/// One value for each operator.
#[derive(Default, Clone)]
pub struct PerOperator<T>([T; Committee::Seven.size()]);

impl<T> Index<OperatorId> for PerOperator<T> {
    type Output = T;

    fn index(&self, operator: OperatorId) -> &T {
        &self.0[operator.index()]
    }
}

impl<T> IndexMut<OperatorId> for PerOperator<T> {
    fn index_mut(&mut self, operator: OperatorId) -> &mut T {
        &mut self.0[operator.index()]
    }
}
