//! Prints a program's core form: `cargo run -p bulkhead-language --example core examples/lane.bh`.

use bulkhead_language::{Diagnostic, Source, lower};

fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let text = std::fs::read_to_string(&path)?;
        match lower(&text) {
            Ok(program) => print!("{program}"),
            Err(errors) => {
                eprintln!(
                    "{}",
                    Diagnostic::render_all(
                        &errors,
                        Source {
                            path: &path,
                            text: &text
                        },
                        false
                    )
                )
            }
        }
    }
    Ok(())
}
