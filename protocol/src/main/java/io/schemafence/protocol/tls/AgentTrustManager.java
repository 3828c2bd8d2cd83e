package io.schemafence.protocol.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Accepts a client that has an agent's certificate. That certificate permits only server authentication, which keeps an agent
 * out of the port for commands, so its chain is validated for that purpose.
 */
final class AgentTrustManager extends X509ExtendedTrustManager {
    /** The type of a DNS name among a certificate's alternative names. */
    private static final int DNS_NAME = 2;

    /** What TLS 1.3 passes for a server's key. It requires a key that may sign. */
    private static final String KEY_EXCHANGE = "UNKNOWN";

    private final X509ExtendedTrustManager authorities;

    /** {@code authorities} must verify only the chain, and no host name. */
    AgentTrustManager(X509ExtendedTrustManager authorities) {
        this.authorities = authorities;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        authorities.checkServerTrusted(chain, KEY_EXCHANGE, engine);
        Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
        if (names == null || !names.contains(List.of(DNS_NAME, MutualTls.AGENT_NAME))) {
            throw new CertificateException("The client's certificate lacks the DNS name " + MutualTls.AGENT_NAME);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        throw createRefusal();
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw createRefusal();
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        throw createRefusal();
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        throw createRefusal();
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw createRefusal();
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.getAcceptedIssuers();
    }

    private static CertificateException createRefusal() {
        return new CertificateException("This trust manager checks only the clients of an SSLEngine");
    }
}
