# A network's name had two forms

**Found by** an independent test of files as people save them.

**How it showed.** A network that was made with a space that does not break, or an accent apart from its letter, could not be named in a file.

**Cause.** Cells were normalised, and paths and queries were not.

**Mend.** `networks::name` normalises every name. `stored_name` finds a network that an earlier release made under another form.

**Tests.** `a_network_that_was_made_under_another_spelling_is_still_found`, and the end of `a_list_means_the_company_that_has_its_number_and_a_revoked_one_is_shut_out`.
