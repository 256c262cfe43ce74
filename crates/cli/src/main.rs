use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: bulkhead::Allocator = bulkhead::Allocator;

fn main() -> ExitCode {
    let arguments = bulkhead::Arguments::read();
    bulkhead::start_logging();
    bulkhead::exit_code(arguments.command.run())
}
