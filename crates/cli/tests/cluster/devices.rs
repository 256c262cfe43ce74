//! No documented command locks a device's folder out, or takes it off its deployment.
