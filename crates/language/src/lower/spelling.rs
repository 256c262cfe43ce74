//! Finds the name that an author probably meant.

/// Comparing two names takes the product of their lengths, so longer ones get no suggestion.
const NAME_LENGTH_MAX: usize = 64;

/// The known name that the fewest edits make of `name`, if they change at most about a third of it.
/// A difference of case alone counts as no edit.
pub fn nearest<'k>(name: &str, known: &[&'k str]) -> Option<&'k str> {
    if name.len() > NAME_LENGTH_MAX {
        return None;
    }
    // One edit makes any letter of any other, so some of the name must be left.
    let edits_max = if name.len() > 1 {
        (name.len() / 3).max(1)
    } else {
        0
    };
    let mut near = Vec::new();
    for &candidate in known {
        if candidate == name || candidate.len().abs_diff(name.len()) > edits_max {
            continue;
        }
        let edits = if candidate.eq_ignore_ascii_case(name) {
            0
        } else {
            strsim::osa_distance(name, candidate)
        };
        if edits <= edits_max {
            near.push((edits, candidate));
        }
    }
    near.into_iter().min().map(|(_, candidate)| candidate)
}
