<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.sealstore</groupId>
    <artifactId>sealstore-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>booking-service</artifactId>
  <description>An example application: seat map, holds that expire, idempotent payment.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <errorprone.locale>ERROR</errorprone.locale>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.sealstore</groupId>
      <artifactId>sealstore-client</artifactId>
    </dependency>
  </dependencies>
</project>
