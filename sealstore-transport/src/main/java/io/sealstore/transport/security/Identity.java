package io.sealstore.transport.security;

import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * Who holds a certificate, whose subject is {@code CN=name,OU=access}.
 *
 * @param name a node's id, or the name of a client
 */
public record Identity(String name, Access access) {
  /** Returns the identity of the other end of a connection whose handshake has succeeded. */
  public static Identity fromSession(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      return fromCertificate((X509Certificate) session.getPeerCertificates()[0]);
    } catch (IllegalArgumentException e) {
      throw new SSLPeerUnverifiedException(e.getMessage());
    }
  }

  /** Throws {@link IllegalArgumentException} if the subject does not have the expected form. */
  public static Identity fromCertificate(X509Certificate certificate) {
    try {
      var subject = new LdapName(certificate.getSubjectX500Principal().getName());
      return new Identity(
          getAttribute(subject, "CN"), Access.parseAccess(getAttribute(subject, "OU")));
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("invalid certificate subject: " + e.getMessage(), e);
    }
  }

  /** Returns this identity with at most the access of a client. */
  public Identity toClient() {
    return access == Access.NODE ? new Identity(name, Access.ADMIN) : this;
  }

  public X500Principal toSubject() {
    return new X500Principal("CN=" + Rdn.escapeValue(name) + ",OU=" + access);
  }

  @Override
  public String toString() {
    return "identity=" + name + " with access=" + access;
  }

  private static String getAttribute(LdapName subject, String type) {
    List<Rdn> matches =
        subject.getRdns().stream().filter(rdn -> rdn.getType().equals(type)).toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException(
          "certificate subject=\"" + subject + "\" does not have exactly one " + type);
    }
    return matches.get(0).getValue().toString();
  }
}
