//! Renames a variable, a constant, a function, a type or a role.
//!
//! A rename that made a label name another party could leak a bid. So the renamed text is resolved
//! again, and the rename is refused unless every name refers to what it did before.

use crate::{
    document::Document,
    library,
    names::{self, Definition, DefinitionId, Form, Kind, Names},
    text::{self, Edit},
};
use bulkhead_compiler::{Options, Split};
use bulkhead_language::{File, KEYWORDS, syntax};
use lsp_types::{Position, WorkspaceEdit};

impl Document {
    /// The error is a sentence for the author.
    pub fn rename(&self, position: Position, new_name: &str) -> Result<WorkspaceEdit, String> {
        // A statement that does not parse may hold a use that would be missed.
        if syntax::parse(&self.text, File::Program).is_err() {
            return Err("mend the syntax errors before renaming".into());
        }
        let mention = self.names.mention_at(text::offset(&self.text, position));
        let Some(id) = mention.and_then(|mention| mention.definition) else {
            return Err(
                "only this file's variables, constants, functions, types and roles can be renamed"
                    .into(),
            );
        };
        let definition = &self.names.definitions[id];
        if definition.name == new_name {
            return Ok(self.workspace_edit(Vec::new()));
        }
        self.check_new_name(definition, new_name)?;
        let edits = self.renaming_edits(id, new_name);
        self.check_same_meaning(&text::apply(&self.text, &edits), new_name)?;
        Ok(self.workspace_edit(edits))
    }

    fn check_new_name(&self, definition: &Definition, new_name: &str) -> Result<(), String> {
        if definition.span.is_none() {
            return Err(format!("the language defines `{}`", definition.name));
        }
        if definition.is_ambiguous {
            return Err(
                "a label says `sender`, which may mean this or the field of that name".into(),
            );
        }
        let is_word = text::word_at(new_name, 0).is_some_and(|word| word.text == new_name);
        let is_reserved = KEYWORDS.contains(&new_name) || new_name == "_";
        if !is_word || is_reserved {
            return Err(format!("`{new_name}` cannot be a name"));
        }
        // A variable may be called `party`, but `u32.MAX` means the type whatever is in scope.
        let may_be_called_party = definition.kind == Kind::Variable && new_name == "party";
        if names::is_scalar_type(new_name) && !may_be_called_party {
            return Err(format!("`{new_name}` is a built-in type"));
        }
        if definition.kind == Kind::Function && library::FUNCTIONS.contains_key(new_name) {
            return Err(format!("the library has a function `{new_name}`"));
        }
        let is_item = |definition: &Definition| definition.kind != Kind::Variable;
        let mut others = self.names.definitions.iter();
        if is_item(definition) && others.any(|other| is_item(other) && other.name == new_name) {
            return Err(format!("`{new_name}` is defined already"));
        }
        Ok(())
    }

    /// In the order of the text. A shorthand is written out, so the field or output keeps its name.
    fn renaming_edits(&self, id: DefinitionId, new_name: &str) -> Vec<Edit> {
        let mut edits = Vec::new();
        for mention in &self.names.mentions {
            if mention.definition != Some(id) {
                continue;
            }
            edits.push(match mention.form {
                Form::Plain => Edit::replace(mention.span, new_name),
                Form::FieldShorthand => Edit::insert(mention.span.end, format!(": {new_name}")),
                Form::OutputShorthand { end } => Edit::insert(end, format!(" = {new_name}")),
            });
        }
        edits.sort_by_key(|edit| edit.span);
        edits
    }

    fn check_same_meaning(&self, renamed: &str, new_name: &str) -> Result<(), String> {
        let after = Names::of(renamed);
        if after.mentions.len() != self.names.mentions.len() {
            return Err(format!(
                "`{new_name}` has a meaning of its own where this name is used"
            ));
        }
        for (before, after) in self.names.mentions.iter().zip(&after.mentions) {
            if before.definition != after.definition {
                let line = text::position(&self.text, before.span.range().start).line + 1;
                return Err(format!(
                    "`{new_name}` would clash with another `{new_name}` on line {line}"
                ));
            }
        }
        // The compiler has further rules for names, such as a capital letter for a role.
        if self.errors.is_empty()
            && let Err(errors) = Split::of(renamed, Options::default())
        {
            let reason = errors.first().map_or("", |error| &error.message);
            return Err(format!("the program would be refused: {reason}"));
        }
        Ok(())
    }
}
