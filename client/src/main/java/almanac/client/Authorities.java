package almanac.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Whose certificates a client accepts. */
public final class Authorities {
    private Authorities() {}

    /** Trusts the certificates in a PEM file, such as a cluster's tls/ca.pem, and no others. */
    public static SSLContext in(Path pemFile) throws IOException {
        try (InputStream pem = Files.newInputStream(pemFile)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority-" + store.size(), each);
            }
            if (store.size() == 0) {
                throw new CertificateException("the file is empty");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    pemFile + " holds no certificate. Name a PEM file, such as the cluster's tls/ca.pem.", e);
        }
    }

    /** Whether a connection failed because the node's certificate was not accepted. Nothing was sent then. */
    static boolean rejected(Throwable failure) {
        return failure instanceof CertificateException || (failure.getCause() != null && rejected(failure.getCause()));
    }
}
