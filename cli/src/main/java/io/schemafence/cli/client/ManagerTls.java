package io.schemafence.cli.client;

import io.schemafence.manager.api.ApiException;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.tls.MutualTls;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;

/** Authenticates managers by the private certificate authority. */
public final class ManagerTls {
    private static final int DNS_NAME_TYPE = 2;

    private ManagerTls() {}

    /** Returns a context that trusts only the authorities in the PEM file {@code trustedCertificates}. */
    public static SSLContext createContext(Path trustedCertificates) {
        try (InputStream content = Files.newInputStream(trustedCertificates)) {
            return createContext(CertificateFactory.getInstance("X.509").generateCertificates(content));
        } catch (IOException e) {
            throw new InvalidInputException("tls.directory: " + ApiException.describeIoFailure(e), e);
        } catch (GeneralSecurityException e) {
            throw new InvalidInputException(trustedCertificates + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    public static SSLContext createContext(Collection<? extends Certificate> trustedCertificates)
            throws GeneralSecurityException, IOException {
        KeyStore authorities = KeyStore.getInstance("JKS");
        authorities.load(null, null);
        for (Certificate certificate : trustedCertificates) {
            authorities.setCertificateEntry(String.valueOf(authorities.size()), certificate);
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(authorities);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trustManagers.getTrustManagers(), null);
        return context;
    }

    /** The authority also signs the agents' certificates, and an agent must never receive a token. */
    static boolean hasManagerRole(SSLSession session) {
        try {
            Collection<List<?>> names =
                    ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
            return names != null && names.contains(List.of(DNS_NAME_TYPE, MutualTls.MANAGER_NAME));
        } catch (IOException | GeneralSecurityException e) {
            return false;
        }
    }
}
