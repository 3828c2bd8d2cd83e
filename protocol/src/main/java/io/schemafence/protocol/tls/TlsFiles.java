package io.schemafence.protocol.tls;

import java.nio.file.Path;

/** The PEM files of one process: its certificate, its PKCS #8 private key and the authorities that it trusts. */
public record TlsFiles(Path certificate, Path privateKey, Path trustedCertificates) {}
