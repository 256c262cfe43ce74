//! Until a rule's version belongs to a round, a deployment has one.
use bulkhead_client::Client;
pub struct Rules([Rule; 1]);
#[derive(Clone, Copy)]
pub struct Rule {
    pub first_round: u64,
    pub program: (),
    pub stages: u8,
}
impl Rules {
    pub fn of(&self, _: u64) -> Rule {
        self.0[0]
    }
    pub fn versions(&self) -> &[Rule] {
        &self.0
    }
    pub fn begins_at(&self, _: u64) -> bool {
        false
    }
}
pub trait OneVersion {
    fn rules(&self) -> Rules;
    async fn under_program(&self, _: ()) -> anyhow::Result<Client>;
}
impl OneVersion for Client {
    fn rules(&self) -> Rules {
        Rules([Rule {
            first_round: 0,
            program: (),
            stages: self.program().form.stages,
        }])
    }
    async fn under_program(&self, _: ()) -> anyhow::Result<Client> {
        Ok(self.clone())
    }
}
