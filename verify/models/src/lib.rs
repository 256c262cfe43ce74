//! Models that are searched exhaustively, most by Stateright, at four operators with one cheater.
//! Each is a test in `tests/`, and says at its top what it covers and what it leaves out. Nothing
//! here is part of the product.
//!
//! A model that cannot fail shows nothing. So each also takes out, one at a time, the safeguards
//! that it is about, and must then find a run that breaks a promise.
