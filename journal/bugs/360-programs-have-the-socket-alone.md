# Programs have the socket alone

**How it showed.** An agent was killed, and another user of the machine listened on its port. `curl`, called as the guide had it, sent that user the next
bid in plaintext.

**Cause.** The agent left its port and its token in the folder for programs to read. A kill leaves those files behind, and plain HTTP cannot tell who
listens. Removing them at the exit only covered a clean one.

**Mend.** The files are gone. Programs use `agent.sock`, which lies in a folder that nobody else can write. A folder whose path is too long for a socket
used to have only the port, so on Linux the agent now binds through the open folder's short name. The port remains for the page, which checks the agent's
countersign before each bid.

**Tests.** `a_killed_agents_folder_leads_no_program_to_a_port_that_another_user_could_take` and `a_folder_with_a_long_path_has_its_socket_too`, in
`crates/cli/tests/cluster/agent.rs`.

**Cost.** A program that cannot use a Unix socket needs a proxy of its own.
