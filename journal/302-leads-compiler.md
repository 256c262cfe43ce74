# Leads in the language, the compiler and the engine that were ruled out
