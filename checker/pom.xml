<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.tallyhook.almanac</groupId><artifactId>almanac</artifactId><version>0.4.0</version></parent>
  <artifactId>almanac-checker</artifactId>

  <properties>
    <test.jvm.options>-Dalmanac.home=${project.basedir}/..</test.jvm.options>
  </properties>

  <!-- The checker sees Almanac as a user does, so it must never depend on format, engine or server. -->
  <dependencies>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
    <dependency><groupId>tools.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>com.tallyhook.almanac</groupId><artifactId>almanac-reference</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
