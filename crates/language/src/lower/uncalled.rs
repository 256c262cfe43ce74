//! Checks the functions that no call has reached, as far as their parameters' types allow, and the
//! constants that have the name of a library function.
//!
//! A parameter whose type is written in full gets a *stand-in*: a value of that type, of which
//! nothing more is known. Any other parameter gets no value, like a variable whose definition had
//! an error, so only the code that does not need it is checked. An error is reported only if it
//! would be one at every call that reaches it.

use super::{
    Failed, Lowered, Lowerer, TERM_DEPTH_MAX, WORK_MAX,
    builder::Builder,
    term::{Callable, Term},
    types::Type,
};
use crate::syntax::{Declaration, Function, Item};

/// For all of these functions together, so that they add little to the time of a compilation.
const UNCALLED_WORK_MAX: usize = 200_000;

/// What a real argument could offer that the stand-ins of the function being checked do not.
#[derive(Clone, Copy, PartialEq)]
pub enum StandIns {
    /// The program itself is being lowered, and every value is real.
    None,
    /// A real number may be a constant, or known to be small.
    Numbers,
    /// Besides that, a real record may have more fields than its declared type names.
    Records,
}

impl<'a> Lowerer<'a> {
    /// Must come after the program has been taken out of the builder.
    pub fn check_uncalled(&mut self, items: &'a [Item]) {
        let called = std::mem::take(&mut self.called);
        self.check_constants_with_library_names(items);
        self.work = WORK_MAX - UNCALLED_WORK_MAX;
        for item in items {
            if let Item::Function { function, .. } = item
                && !called.contains(&function.body.span)
            {
                self.builder = Builder::new();
                self.running = None;
                self.interface.outputs.clear();
                self.stand_ins = StandIns::Numbers;
                self.at_top_level(|this| this.check_without_arguments(function));
            }
        }
    }

    /// Such a constant must not be a function. Only its value shows that, and a call of its name
    /// goes to the library without a look at the value, so each is lowered here, used or not.
    fn check_constants_with_library_names(&mut self, items: &'a [Item]) {
        for item in items {
            if let Item::Constant { name, .. } = item
                && self.globals.clash_with_std(&name.node, name.span).is_some()
            {
                self.builder = Builder::new();
                self.running = None;
                self.interface.outputs.clear();
                self.at_top_level(|this| this.step(name.span, |this| this.name(&name.node)))
                    .ok();
            }
        }
    }

    /// Checks a closure that was given to a call which could not be made.
    pub fn check_if_closure(&mut self, argument: &Term<'a>) {
        let Term::Function(Callable::Closure(function, mut frame)) = *argument else {
            return;
        };
        frame.first_own = self.locals.len();
        self.in_frame(frame, |this| {
            for parameter in &function.parameters {
                this.declare(parameter, Err(Failed), parameter.pattern.span)
                    .ok();
            }
            this.result_of(function).ok();
        });
    }

    /// Errors are reported on the way, and the function's value is of no use.
    fn check_without_arguments(&mut self, function: &'a Function) {
        for parameter in &function.parameters {
            let argument = self.stand_in(parameter);
            self.declare(parameter, argument, parameter.pattern.span)
                .ok();
        }
        self.result_of(function).ok();
    }

    fn stand_in(&mut self, parameter: &'a Declaration) -> Lowered<Term<'a>> {
        let written = parameter.ty.as_ref().ok_or(Failed)?;
        let ty = self.resolve(written)?;
        if ty.depth() > TERM_DEPTH_MAX || ty.shape().is_none() {
            return Err(Failed);
        }
        if ty.has_record() {
            self.stand_ins = StandIns::Records;
        }
        Ok(self.build(&ty, 0, &mut |this, ty| this.builder.parameter(ty)))
    }

    /// Fails without an error if a call could mend what is wrong, by passing a constant.
    pub fn unless_a_constant_could_help(&self) -> Lowered<()> {
        match self.stand_ins {
            StandIns::None => Ok(()),
            StandIns::Numbers | StandIns::Records => Err(Failed),
        }
    }

    /// Fails without an error if a call could mend what is wrong with these types, by passing a
    /// record with more fields.
    pub fn unless_more_fields_could_help(&self, types: &[&Type]) -> Lowered<()> {
        if self.stand_ins == StandIns::Records && types.iter().all(|ty| ty.has_record()) {
            return Err(Failed);
        }
        Ok(())
    }
}
