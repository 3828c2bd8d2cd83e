package io.schemafence.manager.certificate;

import com.google.common.net.InetAddresses;
import io.grpc.util.CertificateUtils;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A private certificate authority, stored as {@code ca.pem} and {@code ca-key.pem} in a directory.
 *
 * <p>Issuing into a directory that already holds the role's files renews the certificate and keeps the key, so that a running process never reads a certificate with the wrong key. Each file is replaced atomically.
 */
public final class CertificateAuthority {
    public static final Duration DEFAULT_VALIDITY = Duration.ofDays(825);
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration CLOCK_SKEW_TOLERANCE = Duration.ofDays(1);
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=schemafence certificate authority");

    private final X509Certificate certificate;
    private final KeyPair keyPair;

    private CertificateAuthority(X509Certificate certificate, KeyPair keyPair) {
        this.certificate = certificate;
        this.keyPair = keyPair;
    }

    /** Creates a new authority in {@code directory}, which must not hold one already. */
    public static CertificateAuthority create(Path directory) throws IOException {
        TlsFiles files = resolveFiles(directory, "ca");
        if (Files.exists(files.privateKey())) {
            throw new FileAlreadyExistsException(files.privateKey().toString());
        }
        KeyPair keyPair = generateKeyPair(files.privateKey());
        X509v3CertificateBuilder builder = createBuilder(AUTHORITY_NAME, keyPair.getPublic(), AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        writePem(files.certificate(), signCertificate(builder, keyPair.getPublic(), keyPair), "rw-r--r--");
        return load(directory);
    }

    public static CertificateAuthority load(Path directory) throws IOException {
        TlsFiles files = resolveFiles(directory, "ca");
        return new CertificateAuthority(readCertificate(files.certificate()), readKeyPair(files));
    }

    /** Writes {@code agent.pem}, {@code agent-key.pem} and {@code ca.pem}. They are valid on any node. */
    public TlsFiles issueAgentCertificate(Path directory, Duration validity) throws IOException {
        return issueCertificate(
                resolveFiles(directory, "agent"),
                List.of(MutualTls.AGENT_NAME),
                validity,
                KeyPurposeId.id_kp_serverAuth);
    }

    /** Writes {@code manager.pem}, {@code manager-key.pem} and {@code ca.pem} for the DNS names or IP addresses in {@code hosts}. */
    public TlsFiles issueManagerCertificate(Path directory, List<String> hosts, Duration validity) throws IOException {
        List<String> names =
                Stream.concat(Stream.of(MutualTls.MANAGER_NAME), hosts.stream()).toList();
        return issueCertificate(
                resolveFiles(directory, "manager"),
                names,
                validity,
                KeyPurposeId.id_kp_serverAuth,
                KeyPurposeId.id_kp_clientAuth);
    }

    public static X509Certificate readCertificate(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return CertificateUtils.getX509Certificates(input)[0];
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a PEM certificate", e);
        }
    }

    private TlsFiles issueCertificate(TlsFiles files, List<String> names, Duration validity, KeyPurposeId... purposes)
            throws IOException {
        PublicKey publicKey = (Files.exists(files.certificate())
                        ? readKeyPair(files)
                        : generateKeyPair(files.privateKey()))
                .getPublic();
        GeneralName[] alternativeNames = names.stream()
                .map(name -> new GeneralName(
                        InetAddresses.isInetAddress(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                .toArray(GeneralName[]::new);
        X509v3CertificateBuilder builder = createBuilder(new X500Name("CN=" + names.get(0)), publicKey, validity)
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames));
        writePem(files.certificate(), signCertificate(builder, publicKey, keyPair), "rw-r--r--");
        writePem(files.trustedCertificates(), certificate, "rw-r--r--");
        return files;
    }

    private static TlsFiles resolveFiles(Path directory, String role) {
        return new TlsFiles(
                directory.resolve(role + ".pem"), directory.resolve(role + "-key.pem"), directory.resolve("ca.pem"));
    }

    private static X509v3CertificateBuilder createBuilder(X500Name subject, PublicKey publicKey, Duration validity) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                AUTHORITY_NAME,
                new BigInteger(127, new SecureRandom()),
                Date.from(now.minus(CLOCK_SKEW_TOLERANCE)),
                Date.from(now.plus(validity)),
                subject,
                publicKey);
    }

    private static X509CertificateHolder signCertificate(
            X509v3CertificateBuilder builder, PublicKey subjectKey, KeyPair issuer) throws IOException {
        try {
            JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
            return builder.addExtension(
                            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(subjectKey))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            extensions.createAuthorityKeyIdentifier(issuer.getPublic()))
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuer.getPrivate()));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot sign a certificate", e);
        }
    }

    private static KeyPair generateKeyPair(Path privateKeyFile) throws IOException {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keyPair = generator.generateKeyPair();
            writePem(privateKeyFile, new JcaPKCS8Generator(keyPair.getPrivate(), null), "rw-------");
            return keyPair;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot generate a P-256 key pair", e);
        }
    }

    private static KeyPair readKeyPair(TlsFiles files) throws IOException {
        try (InputStream input = Files.newInputStream(files.privateKey())) {
            PrivateKey privateKey = CertificateUtils.getPrivateKey(input);
            return new KeyPair(readCertificate(files.certificate()).getPublicKey(), privateKey);
        } catch (GeneralSecurityException e) {
            throw new IOException(files.privateKey() + " is not a PKCS #8 private key", e);
        }
    }

    private static void writePem(Path file, Object content, String permissions) throws IOException {
        Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
        Path temporaryFile = Files.createTempFile(directory, ".pem", null);
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(temporaryFile))) {
            writer.writeObject(content);
        }
        Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
